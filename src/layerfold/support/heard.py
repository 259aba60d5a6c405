"""What httptools makes of the bytes of one HTTP message."""

import httptools


class NotHttp(ConnectionError):
    pass


class Heard:
    """httptools calls each `on_` name. Where it can be, that is a built-in method, which costs far less."""

    has_head = has_ended = keeps_alive = offers_upgrade = False
    messages_begun = status = 0
    method, version = b"", ""

    def __init__(self, data: bytes, is_request: bool) -> None:
        self.target_pieces, self.body_pieces = list[bytes](), list[bytes]()
        self.headers = dict[bytes, bytes]()
        self.on_url, self.on_body = self.target_pieces.append, self.body_pieces.append
        self.on_header = self.headers.__setitem__
        self._parser = (httptools.HttpRequestParser if is_request else httptools.HttpResponseParser)(self)
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade:
            self.offers_upgrade = True
        except httptools.HttpParserError as error:
            raise NotHttp(f"this is not plain HTTP: {error}") from None
        finally:
            del self._parser  # It refers back, and nothing here should wait for the collector.

    def on_message_begin(self) -> None:
        self.messages_begun += 1

    def on_headers_complete(self) -> None:
        parser = self._parser
        self.has_head, self.keeps_alive = True, parser.should_keep_alive()
        if isinstance(parser, httptools.HttpRequestParser):
            self.method, self.version = parser.get_method(), parser.get_http_version()
        else:
            self.status = parser.get_status_code()

    def on_message_complete(self) -> None:
        self.has_ended = True
