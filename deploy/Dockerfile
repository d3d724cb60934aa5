# From the repository's root:
#   docker build -f deploy/Dockerfile --build-arg VERSION=$(git describe --tags --always --abbrev=12) -t deaddrop .
FROM --platform=$BUILDPLATFORM golang:1.26.8 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
ARG VERSION=unknown
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -buildvcs=false \
    -ldflags "-s -w -X github.com/harborline/deaddrop/internal/host/cli.version=$VERSION" -o /out/ ./cmd/deaddrop-server

# Nodes trust only the roots in the network's configuration, so the image needs nothing else.
FROM scratch
COPY --from=build /out/deaddrop-server /deaddrop-server
USER 65532:65532
ENTRYPOINT ["/deaddrop-server"]
CMD ["node", "/etc/deaddrop/node.toml"]
