#!/bin/sh
# Makes the files in this folder from memo.fodt and ledger.fods. It needs Debian's libreoffice-writer,
# libreoffice-calc, chromium, imagemagick, libimage-exiftool-perl, poppler-utils, qpdf, fonts-noto-core and fonts-noto-cjk.
set -eu
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
office() { soffice "-env:UserInstallation=file://$work/profile" --headless "$@" >/dev/null; }

for format in docx odt rtf; do office --convert-to $format memo.fodt; done
for format in xlsx ods; do office --convert-to $format ledger.fods; done
# A PDF shows tracked changes as the screen does, so they are accepted first.
sed -e '/<text:tracked-changes/,/<\/text:tracked-changes>/d' -e 's/<text:change[^>]*>//g' memo.fodt >"$work/memo.fodt"
office --convert-to 'pdf:writer_pdf_Export:{"ExportNotes":{"type":"boolean","value":"true"}}' "$work/memo.fodt"
cat >"$work/printed.html" <<'END'
<meta charset="utf-8"><body style="font-family: 'Noto Sans', 'Noto Naskh Arabic'">
<p>Nothing follows.<span style="color: white">PLANTED</span><p>See the register and the annex.<p>Договор подписан в марте.
<p dir="rtl">تم توقيع العقد في مارس 2024 بلا مناقصة.<p dir="rtl">החוזה נחתם (עם Acme Ltd) במרץ 2024.
<p>契約は三月に締結された。合同已签署。<p>अनुबंध पर मार्च में हस्ताक्षर किए गए।<p style="writing-mode: vertical-rl">縦書きの契約<p dir="rtl">שָׁלוֹם עֲלֵיכֶם<p dir="rtl">كَتَبَ الوَلَدُ
END
[ "$(id -u)" = 0 ] && as_root=--no-sandbox
chromium --headless ${as_root-} --disable-background-networking --disable-component-update --user-data-dir="$work/browser" \
	--no-pdf-header-footer --print-to-pdf=printed.pdf "$work/printed.html" 2>/dev/null
qpdf --encrypt secret secret 256 -- --empty locked.pdf

# Upright, the photograph is red and green above, and blue and yellow below. Its files are stored on their side.
convert \( xc:red xc:lime +append \) \( xc:blue xc:yellow +append \) -append -scale '900x600!' -rotate -90 "$work/side.png"
for format in jpg png webp; do
	convert "$work/side.png" -quality 80 photo.$format
	exiftool -q -overwrite_original -Orientation#=6 -GPSLatitude=51.5 -GPSLatitudeRef=N -GPSLongitude=0.12 -GPSLongitudeRef=W \
		-Artist=PLANTED -Model=PLANTED -XMP:Creator=PLANTED photo.$format
done
printf '<img src="photo.png" width="300" height="200">' >"$work/scan.html"
cp photo.png "$work"
office --convert-to pdf:writer_web_pdf_Export "$work/scan.html"

white() { printf 'P6 64 64 255\n'; head -c 12288 /dev/zero | tr '\0' '\377'; }
white | cjpeg | cwebp -quiet -o white.webp -- -
white | cjpeg -progressive -restart 1 >restarts.jpg

# page.png is the upper half of an A4 page in 11-point type.
{
	printf '%%PDF-1.4\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n2 0 obj<</Type/Pages/Kids[3 0 R]/Count 1>>endobj\n'
	printf '3 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 595 842]/Contents 4 0 R'
	printf '/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Times-Roman>>>>>>>>endobj\n4 0 obj<<>>stream\nBT /F 11 Tf 14 TL 60 794 Td\n'
	for n in $(seq 18); do
		echo "(Invoice $((n * 37)) for the dredging of berth $n was approved without a survey, and came to $((n * 7919)) euros.)'"
	done
	printf 'ET\nendstream endobj\ntrailer<</Root 1 0 R>>\n'
} >"$work/page.pdf"
pdftoppm -scale-to 1440 -gray -png -singlefile "$work/page.pdf" page
