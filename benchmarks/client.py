"""Signed HTTP requests for the launcher. Each is one attempt, so that a benchmark sees every failure."""

import collections
import functools
import hashlib
import hmac
import http.client
import select
import ssl
import time
import urllib.parse

# `status` is None if no whole answer came. `is_connected` is False if the request never left.
Answer = collections.namedtuple("Answer", "status headers body is_connected", defaults=[{}, b"", True])


def _sha256(data):
    return hashlib.sha256(data).hexdigest()


def _escape(text):
    return urllib.parse.quote(str(text), safe="")


@functools.cache
def _trusting(ca):
    return ssl.create_default_context(cafile=ca)


class Client:
    """One thread's connection to one server. It connects again after a failure."""

    def __init__(self, endpoint, access_key, secret_key, timeout_s, ca=None):
        self.endpoint, self.access_key, self.secret_key = endpoint, access_key, secret_key
        connect = functools.partial(http.client.HTTPSConnection, context=_trusting(ca)) if ca else http.client.HTTPConnection
        self.connection = connect(endpoint, timeout=timeout_s)

    def request(self, method, path, query=None, headers=None, body=b"", is_signed=True, read=http.client.HTTPResponse.read):
        """The names of `headers` must be in lower case. The answer's body is what `read` makes of the response."""
        path = urllib.parse.quote(path)
        query = "&".join(f"{_escape(name)}={_escape(value)}" for name, value in sorted((query or {}).items()))
        headers = {"host": self.endpoint, **(headers or {})}
        if is_signed:
            self._sign(method, path, query, headers, body)
        try:
            self._connect()
        except OSError:
            return Answer(None, is_connected=False)
        try:
            self.connection.request(method, path + (query and "?" + query), body or None, headers)
            response = self.connection.getresponse()
            return Answer(response.status, {name.lower(): value for name, value in response.getheaders()}, read(response))
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return Answer(None)

    def _connect(self):
        # An idle socket is readable only if the server has closed it. Any connection pool drops such a socket.
        if self.connection.sock:
            poll = select.poll()
            poll.register(self.connection.sock, select.POLLIN)
            if poll.poll(0):
                self.connection.close()
        if not self.connection.sock:
            self.connection.connect()

    def _sign(self, method, path, query, headers, body):
        """Adds the headers of AWS Signature Version 4."""
        now = headers["x-amz-date"] = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        payload = headers["x-amz-content-sha256"] = _sha256(body)
        signed = ";".join(sorted(headers))
        lines = "".join(f"{name}:{value}\n" for name, value in sorted(headers.items()))
        request = f"{method}\n{path}\n{query}\n{lines}\n{signed}\n{payload}"
        scope = f"{now[:8]}/us-east-1/s3/aws4_request"
        key = f"AWS4{self.secret_key}".encode()
        for part in scope.split("/"):
            key = hmac.digest(key, part.encode(), "sha256")
        text = f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{_sha256(request.encode())}"
        signature = hmac.digest(key, text.encode(), "sha256").hex()
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.access_key}/{scope}, SignedHeaders={signed}, Signature={signature}"
        )
