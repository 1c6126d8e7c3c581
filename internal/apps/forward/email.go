package forward

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"
)

const plainText = "text/plain; charset=utf-8"

// email has all that the message has, as that then leaves the inbox. Remarks are a part of their own, so the body stays exact.
func (f *destination) email(item Item) []byte {
	b := fmt.Appendf(nil, "From: %s\r\nTo: %s\r\nSubject: %s\r\nDate: %s\r\nMessage-ID: <%s@voltmesh.invalid>\r\nAuto-Submitted: auto-generated\r\nMIME-Version: 1.0\r\n",
		cmp.Or(f.From, f.To), f.To, item.title(), item.sentAt().Format(time.RFC1123Z), item.ID)
	if item.Type != "" {
		b = fmt.Appendf(b, "Voltmesh-Type: %s\r\n", item.Type)
	}
	remarks := item.remarks()
	if remarks == "" {
		return appendPart(b, contentOf(item), item.Body)
	}
	const cut = "--=_part" // base64 cannot have it
	b = fmt.Appendf(b, "Content-Type: multipart/mixed; boundary=%q\r\n\r\n", cut[2:])
	b = appendPart(append(b, cut+"\r\n"...), contentOf(item), item.Body)
	b = appendPart(append(b, cut+"\r\n"...), plainText, []byte(remarks))
	return append(b, cut+"--\r\n"...)
}

// contentOf makes an attachment of all but plain text, so that a mail program shows no sender's HTML. It would take a
// composite type for the email's own structure, and those cannot be in base64: RFC 2045, 6.4.
func contentOf(item Item) string {
	if item.isText() {
		return plainText
	}
	content := item.Type
	if kind, _, _ := strings.Cut(strings.ToLower(strings.TrimSpace(content)), "/"); kind == "" || kind == "multipart" || kind == "message" {
		content = "application/octet-stream"
	}
	return content + "\r\nContent-Disposition: " + mime.FormatMediaType("attachment", map[string]string{"filename": item.ID + endingOf(item)})
}

// endings has only kinds that a desktop shows and does not run, since the sender chooses the type. Routers have no table of their own.
var endings = map[string]string{
	"image/jpeg": ".jpg", "image/png": ".png", "image/gif": ".gif", "image/webp": ".webp", "image/heic": ".heic", "image/avif": ".avif",
	"audio/mpeg": ".mp3", "audio/mp4": ".m4a", "audio/ogg": ".ogg", "audio/wav": ".wav", "video/mp4": ".mp4", "video/webm": ".webm",
	"application/pdf": ".pdf", "application/json": ".json", "application/zip": ".zip", "text/plain": ".txt",
}

// endingOf returns the end of an attachment's name, by which a desktop opens it. A photo that was sent with no type gets one too.
func endingOf(item Item) string {
	kind, _, _ := mime.ParseMediaType(item.Type)
	return cmp.Or(endings[kind], endings[http.DetectContentType(item.Body)], ".bin")
}

func appendPart(b []byte, content string, body []byte) []byte {
	b = fmt.Appendf(b, "Content-Type: %s\r\nContent-Transfer-Encoding: base64\r\n\r\n", content)
	const bytesInALine = 57
	for line := range slices.Chunk(body, bytesInALine) {
		b = append(base64.StdEncoding.AppendEncode(b, line), "\r\n"...)
	}
	return b
}
