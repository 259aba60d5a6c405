"""What httptools makes of the head of one HTTP message."""

import httptools


class NotHttp(ConnectionError):
    pass


class Heard:
    """httptools calls each `on_` name. Where it can be, that is a built-in method, which costs far less."""

    has_head = keeps_alive = False
    method, status = b"", 0

    def __init__(self, data: bytes, is_request: bool) -> None:
        self.target_pieces, self.headers = list[bytes](), dict[bytes, bytes]()
        self.on_url, self.on_header = self.target_pieces.append, self.headers.__setitem__
        self._parser = (httptools.HttpRequestParser if is_request else httptools.HttpResponseParser)(self)
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade:
            pass
        except httptools.HttpParserError as error:
            raise NotHttp(f"this is not plain HTTP: {error}") from None
        finally:
            del self._parser  # It refers back, and nothing here should wait for the collector.

    def on_headers_complete(self) -> None:
        parser = self._parser
        self.has_head, self.keeps_alive = True, parser.should_keep_alive()
        if isinstance(parser, httptools.HttpRequestParser):
            self.method = parser.get_method()
        else:
            self.status = parser.get_status_code()
