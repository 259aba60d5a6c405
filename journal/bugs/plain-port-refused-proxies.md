# The plain port gave a final 404 to requests as proxies send them

**Found by.** A model testing whether one caller or one fault can shut the others out.

**How it showed.** HTTP/1.0, `HEAD` and two `Via` headers got a sealed file from the main port, and 404 from the plain one.

**Cause.** Unusual requests go to aiohttp, which the plain port must never reach, since it has every route.

**Fix.** A lenient pattern reads such a request for a sealed file, and the connection is closed after its answer.

**Test.** `test_the_plain_port_gives_nothing_readable_and_nothing_else` in `tests/client/test_sealed_files.py`.

**Cost.** Such a proxy needs a connection for each file.
