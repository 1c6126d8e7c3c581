"""FW3, FW8: a forward "retries until the server takes each". F90 was the same kind.

A pager's https server speaks HTTP/2, as most do. It takes one letter. Then that one TCP connection dies in silence, as when a router restarts or the uplink
changes; new connections work all along. An urgent letter comes. Needs go, openssl and nft.

Right: the pager has it within 200 s (FAULT_WAIT), since a try ends after 60 s and the next should use a new connection.
FAULT_CONTROL=1 has the server speak only HTTP/1.1.
"""
from handrig import private_namespaces, sh, tmp, until, verdict

private_namespaces()
import atexit, os, subprocess
from people_rig import CONTROL, deliver, need, pair, set_forwards, up

(tmp() / "pager.go").write_text('''package main
import ("crypto/tls"; "fmt"; "io"; "net/http"; "os")
func main() {
	s := http.Server{Addr: "127.0.0.1:23443", Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		b, _ := io.ReadAll(r.Body); fmt.Println(r.RemoteAddr, r.Proto, string(b)) })}
	if len(os.Args) > 1 { s.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){} }
	panic(s.ListenAndServeTLS("cert", "key"))
}''')
os.chdir(tmp())
sh("go", "build", "-o", "pager", "pager.go")
sh("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", "key", "-out", "cert", "-subj", "/CN=pager", "-addext", "subjectAltName=IP:127.0.0.1")
os.environ["SSL_CERT_FILE"], taken = str(tmp() / "cert"), tmp() / "taken"
atexit.register(subprocess.Popen(["./pager", *["h1"] * CONTROL], stdout=taken.open("w")).kill)
home, shelter = pair()
set_forwards(shelter, {"name": "pager", "webhook": "https://127.0.0.1:23443/hook"})
up(home, shelter)
deliver(home, "shelter", [b"first"])
need(until(30, lambda: "first" in taken.read_text()), "the pager gets no mail")
port, protocol = taken.read_text().split(":")[1].split()[:2]
until(1, lambda: False)
sh("nft", f"add table inet t; add chain inet t c {{ type filter hook input priority 0; }}; add rule inet t c tcp sport {port} drop; add rule inet t c tcp dport {port} drop")
deliver(home, "shelter", [b"come now"], "urgent=true")
sh("curl", "-sSf", "--noproxy", "*", "--cacert", "cert", "https://127.0.0.1:23443/probe")
limit = int(os.environ.get("FAULT_WAIT", 200))
took = until(limit, lambda: "come now" in taken.read_text())
verdict(took is not None and took < 200, f"{protocol}: the urgent letter " + (f"came after {took} s" if took else f"has not come after {limit} s, though curl reaches the server; {shelter.status().get('warnings')}"))
