package layerfold;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import okhttp3.Call;
import okhttp3.ConnectionPool;
import okhttp3.Headers;
import okhttp3.Interceptor;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.BufferedSink;

/** HTTP by OkHttp. An app that has other HTTP leaves out this file, Addresses.java and Trust.java. */
public final class OkHttp implements Http {
    private static final int PIECE_BYTES = 16 << 10, SEND_BUFFER_BYTES = 64 << 10, POLL_MILLIS = 250;
    /** An idle connection outlasts the usual training, so that the upload needs no handshake. */
    private static final int KEPT_SECONDS = 115;

    /** By their authorities. Each has its own connections. */
    private final Map<String, OkHttpClient> clients = new HashMap<>();
    private final Addresses addresses = new Addresses();
    /** OkHttp cannot stop waiting for a "100 Continue" that a proxy dropped, so the next upload asks for none. */
    private volatile boolean skipsExpect;

    @Override
    public void run(final Exchange exchange) throws IOException {
        Body body = exchange.bodyBytes > 0 ? new Body(exchange) : null;
        Request.Builder request = new Request.Builder().url(exchange.url).headers(Headers.of(exchange.headers));
        boolean isUpload = exchange.headers.containsKey("Expect");
        if (skipsExpect) request.removeHeader("Expect");
        OkHttpClient client = trusting(exchange.authorities).newBuilder()
                .followRedirects(exchange.followsRedirects).build();
        final Call call = client.newCall(request.method(exchange.method, body).build());
        final AtomicBoolean isAnswered = new AtomicBoolean();
        FutureTask<Void> work = new FutureTask<>(() -> {
            try (Response response = call.execute()) {
                isAnswered.set(true);
                pass(response, exchange);
            }
            return null;
        });
        // Nothing can interrupt the look-up of a name, so the library's thread must not be the one in it.
        Thread worker = new Thread(work, "layerfold-http");
        worker.setDaemon(true);
        worker.start();
        try {
            if (endsInTime(work, exchange)) return;
            call.cancel();
            throw new IOException("the library has ended the exchange");
        } finally {
            boolean isUnheard = !isAnswered.get() && !(isUpload && body.hasBegun);
            if (isUnheard) addresses.moveOn(call.request().url().host());
            if (isUpload) skipsExpect = call.isCanceled() && isUnheard;
        }
    }

    @Override
    public synchronized void rest() {
        for (OkHttpClient client : clients.values()) client.connectionPool().evictAll();
    }

    /** Its waits do not go by the date. Only the library ends them, so an interrupt is kept for the app. */
    private static boolean endsInTime(FutureTask<Void> work, Exchange exchange) throws IOException {
        boolean wasInterrupted = false;
        try {
            while (true) {
                try {
                    work.get(POLL_MILLIS, MILLISECONDS);
                    return true;
                } catch (InterruptedException | TimeoutException pause) {
                    wasInterrupted |= pause instanceof InterruptedException;
                    if (!exchange.goesOn(0)) return false;
                }
            }
        } catch (ExecutionException failed) {
            Throwable cause = failed.getCause();
            if (cause instanceof Error) throw (Error) cause;
            throw cause instanceof IOException ? (IOException) cause : new IOException(cause);
        } finally {
            if (wasInterrupted) Thread.currentThread().interrupt();
        }
    }

    private static void pass(Response response, Exchange exchange) throws IOException {
        Headers headers = response.headers();
        for (int i = 0; i < headers.size(); i++) exchange.header(headers.name(i), headers.value(i));
        exchange.status(response.code());
        InputStream stream = response.body().byteStream();
        byte[] piece = new byte[PIECE_BYTES];
        for (int count; (count = stream.read(piece)) >= 0; ) exchange.write(piece, count);
    }

    private synchronized OkHttpClient trusting(String authorities) throws IOException {
        if (!clients.containsKey(authorities)) {
            OkHttpClient.Builder builder = new OkHttpClient.Builder()
                    .connectTimeout(0, SECONDS).readTimeout(0, SECONDS).writeTimeout(0, SECONDS)
                    .dns(addresses)
                    .connectionPool(new ConnectionPool(3, KEPT_SECONDS, SECONDS))
                    .protocols(Collections.singletonList(Protocol.HTTP_1_1))
                    .addNetworkInterceptor(new Once());
            if (!"".equals(authorities)) new Trust(authorities).applyTo(builder);
            clients.put(authorities, builder.build());
        }
        return clients.get(authorities);
    }

    /** OkHttp would repeat a request whose link broke, and a server would then drop the start of the update. */
    private static final class Once implements Interceptor {
        @Override
        public Response intercept(Chain chain) throws IOException {
            Body body = (Body) chain.request().body();
            if (body != null && body.offers++ > 0) throw new ProtocolException("the connection broke");
            // A write then says that the server has taken nearly all before it.
            chain.connection().socket().setSendBufferSize(SEND_BUFFER_BYTES);
            return chain.proceed(chain.request());
        }
    }

    private static final class Body extends RequestBody {
        private final Exchange exchange;
        int offers;
        volatile boolean hasBegun;

        Body(Exchange exchange) {
            this.exchange = exchange;
        }

        @Override
        public MediaType contentType() {
            return null;
        }

        @Override
        public long contentLength() {
            return exchange.bodyBytes;
        }

        @Override
        public void writeTo(BufferedSink sink) throws IOException {
            hasBegun = true;
            byte[] piece = new byte[PIECE_BYTES];
            for (long offset = 0; offset < exchange.bodyBytes; offset += PIECE_BYTES) {
                int count = (int) Math.min(PIECE_BYTES, exchange.bodyBytes - offset);
                exchange.read(offset, piece, count);
                sink.write(piece, 0, count);
            }
        }
    }
}
