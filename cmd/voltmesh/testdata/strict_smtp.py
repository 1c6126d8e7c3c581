"""An SMTP server that wants a full greeting, STARTTLS, and a password by one mechanism: HOST PORT PEM MECHANISM."""
import asyncio
import ssl
import sys

from aiosmtpd.smtp import SMTP, AuthResult, Envelope, LoginPassword, Session

host, port, pem, mechanism = sys.argv[1:]
tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
tls.load_cert_chain(pem)


class Handler:
    async def handle_DATA(self, _server: SMTP, session: Session, _envelope: Envelope) -> str:
        if "." not in str(session.host_name):
            return "504 the greeting needs a full name"
        print("taken by", mechanism, flush=True)
        return "250 OK"


def check(_server: SMTP, _session: Session, _envelope: Envelope, _mechanism: str, given: LoginPassword) -> AuthResult:
    return AuthResult(success=given == (b"node", b"secret"), handled=False)


async def serve() -> None:
    others = {"PLAIN", "LOGIN"} - {mechanism.upper()}
    server = await asyncio.get_running_loop().create_server(
        lambda: SMTP(Handler(), hostname="mail.example", tls_context=tls, require_starttls=True, auth_required=True,
                     auth_exclude_mechanism=others, authenticator=check), host, int(port))
    await server.serve_forever()


asyncio.run(serve())
