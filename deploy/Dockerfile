# From the repository's root:
#   docker build -f deploy/Dockerfile --build-arg VERSION=$(git describe --tags --always --abbrev=12) -t deaddrop .
FROM --platform=$BUILDPLATFORM golang:1.26.8 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
ARG VERSION=unknown
RUN deploy/release /out "linux/$TARGETARCH" && mv "/out/deaddrop-server-linux-$TARGETARCH" /out/deaddrop-server

# Nodes trust only the roots in the network's configuration, so the image needs nothing else.
FROM scratch
COPY --from=build /out/deaddrop-server /deaddrop-server
USER 65532:65532
ENTRYPOINT ["/deaddrop-server"]
CMD ["node", "/etc/deaddrop/node.toml"]
