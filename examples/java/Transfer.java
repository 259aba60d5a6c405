import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** An answer whose body may go silent. HttpRequest's time-out ends with the headers, so this has its own. */
final class Transfer implements Flow.Subscriber<List<ByteBuffer>> {
    private static final long IDLE_SECONDS = Long.getLong("layerfold.idleSeconds", 30);
    private static final Object END = new Object();

    final HttpResponse<Flow.Publisher<List<ByteBuffer>>> response;
    /** The subscription, and then one list of buffers at a time, until END or a failure. */
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

    Transfer(HttpClient http, HttpRequest request) throws IOException, InterruptedException {
        response = http.send(request, BodyHandlers.ofPublisher());
    }

    byte[] body() throws IOException, InterruptedException {
        var bytes = new ByteArrayOutputStream();
        readInto(bytes, Long.MAX_VALUE);
        return bytes.toByteArray();
    }

    /** What arrived before a failure stays in `bytes`. `mostSeconds` is for the whole body. */
    void readInto(ByteArrayOutputStream bytes, long mostSeconds) throws IOException, InterruptedException {
        long began = System.nanoTime(), most = TimeUnit.SECONDS.toNanos(mostSeconds);
        response.body().subscribe(this);
        var subscription = (Flow.Subscription) events.take();
        while (true) {
            subscription.request(1);
            long left = Math.min(TimeUnit.SECONDS.toNanos(IDLE_SECONDS), most - (System.nanoTime() - began));
            Object event = left > 0 ? events.poll(left, TimeUnit.NANOSECONDS) : null;
            if (event == END) return;
            if (event instanceof Throwable failure) throw new IOException("the answer was cut", failure);
            if (event == null) {
                subscription.cancel();
                throw new HttpTimeoutException("the answer went silent");
            }
            for (Object each : (List<?>) event) {
                byte[] part = new byte[((ByteBuffer) each).remaining()];
                ((ByteBuffer) each).get(part);
                bytes.writeBytes(part);
            }
        }
    }

    public void onSubscribe(Flow.Subscription subscription) { events.add(subscription); }
    public void onNext(List<ByteBuffer> buffers) { events.add(buffers); }
    public void onError(Throwable failure) { events.add(failure); }
    public void onComplete() { events.add(END); }
}
