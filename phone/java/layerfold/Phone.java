package layerfold;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.File;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The calls of include/layerfold/phone.h. That and trainer.h say what each field means. */
public final class Phone implements Closeable {
    static {
        System.loadLibrary("layerfold");
    }

    public enum Status {
        OK, CANCELLED, BAD_ARGUMENT, DAMAGED, UNUSABLE, DISK, NO_MEMORY, DIVERGED, RUNTIME, NO_TEXT,
        NOT_NOW, UNAVAILABLE, REFUSED, UNSOUND, NOT_PRIVATE, NO_KIT, BUSY, NOT_MASKED, TOO_COSTLY
    }

    /** In place of a precision, it fetches only the file {@link #MODEL_FILE}, if the release has one. */
    public static final String RUNNABLE = "runnable";
    /** For a {@link Keyboard}. */
    public static final String MODEL_FILE = "model.onnx";

    public static final class Config {
        public final List<String> urls = new ArrayList<>();
        public boolean keepsOrder;
        public String rootKey, cluster, appVersion;
        public File folder;
        public double maxEpsilon, maxDelta, patienceSeconds;
        /** ONNX Runtime's library, by its name or its path. */
        public String runtime = "libonnxruntime.so";
        public String phoneKey, voucher;
        public boolean masksAreOptional;
        public int leastHolders, leastPhones;
        private final List<byte[]> holders = new ArrayList<>();

        public void addHolder(String name, String key) {
            holders.add(bytes(name));
            holders.add(bytes(key));
        }
    }

    /** Loads the phone's text, once a turn is about to train. It must not call the phone. */
    public interface Reader {
        /**
         * Calls {@code addText} on the task that it is given. With tokens, it may set {@code droppedPerToken}. If it throws,
         * a private or masked round goes on with the texts that were added, and any other ends as BAD_ARGUMENT.
         */
        void read(Task task) throws Exception;
    }

    public static final class Task {
        public String model;
        public int budget = 4, reach, deviceClass;
        public long spareMemoryBytes = 56 << 20;
        public double batteryJoules, flopsPerJoule;
        public long memoryBytes;
        public byte[] tokenKinds;
        public int[] startTokens;
        public double droppedPerToken;
        private final Reader reader;
        private final List<Object[]> texts = new ArrayList<>();
        private final List<Object[]> strings = new ArrayList<>();

        public Task(Reader reader) {
            this.reader = reader;
        }

        /**
         * Only for tokens that are at hand. An app that read its text before the turn, and failed on some word, would
         * show that by staying away.
         */
        public Task() {
            this(task -> {});
        }

        /** As it was typed. The library tokenizes it, and finds its words. */
        public void addText(String name, CharSequence text) {
            strings.add(new Object[] {name.getBytes(UTF_8), text.toString().getBytes(UTF_8)});
        }

        /** {@code wordLengths} may be null. */
        public void addText(String name, int[] tokens, byte[] wordLengths) {
            if (wordLengths != null && wordLengths.length != tokens.length) {
                throw new IllegalArgumentException("wordLengths needs a number for each token");
            }
            texts.add(new Object[] {name.getBytes(UTF_8), tokens, wordLengths});
        }

        private Object[] packed() {
            return new Object[] {
                bytes(model), new int[] {budget, reach, deviceClass},
                new double[] {spareMemoryBytes, memoryBytes, batteryJoules, flopsPerJoule}, tokenKinds, startTokens, this
            };
        }

        /** The library calls this. The reader fills a copy, so that a task can serve another turn. */
        private Object[] read() {
            Task filled = new Task();
            filled.model = model;
            filled.droppedPerToken = droppedPerToken;
            filled.texts.addAll(texts);
            filled.strings.addAll(strings);
            Throwable failure = null;
            try {
                reader.read(filled);
            } catch (Throwable thrown) {
                failure = thrown;
            }
            return new Object[] {
                filled.texts.toArray(), new double[] {filled.droppedPerToken}, bytes(failure), filled.strings.toArray()
            };
        }
    }

    public static final class Result {
        public final Status status;
        public final String message, reason, receipt, model;
        public final long nextTurnMillis, release, version, filesId;
        public final Map<String, File> files = new LinkedHashMap<>();

        private static Result ofAClosedPhone() {
            String[] fields = {"cancelled", "the phone is closed", "", "", "", "900000", "0", "0", "0"};
            byte[][] parts = new byte[fields.length][];
            for (int i = 0; i < parts.length; i++) parts[i] = bytes(fields[i]);
            return new Result(parts);
        }

        private Result(byte[][] parts) {
            status = Status.valueOf(text(parts[0]).toUpperCase(Locale.ROOT));
            message = text(parts[1]);
            reason = text(parts[2]);
            receipt = text(parts[3]);
            model = text(parts[4]);
            nextTurnMillis = Long.parseLong(text(parts[5]));
            release = Long.parseLong(text(parts[6]));
            version = Long.parseLong(text(parts[7]));
            filesId = Long.parseLong(text(parts[8]));
            for (int i = 9; i < parts.length; i += 2) files.put(text(parts[i]), new File(text(parts[i + 1])));
        }
    }

    private final Http http;
    private final Object cancelling = new Object();
    private long handle;
    private boolean isClosed;

    public Phone(Config config, Http http) {
        this.http = http;
        byte[][] urls = new byte[config.urls.size()][];
        for (int i = 0; i < urls.length; i++) urls[i] = bytes(config.urls.get(i));
        handle = open(urls, config.keepsOrder, bytes(config.rootKey), bytes(config.cluster), bytes(config.folder),
                bytes(config.appVersion), config.maxEpsilon, config.maxDelta, config.patienceSeconds,
                bytes(config.runtime), config.holders.toArray(), bytes(config.phoneKey), bytes(config.voucher),
                config.masksAreOptional, config.leastHolders, config.leastPhones);
    }

    /** Null unless {@code phoneKey} is 64 hex digits. */
    public static String publicKeyOf(String phoneKey) {
        return publicKey(bytes(phoneKey));
    }

    /** Of several tasks, each names its model, and one gets the turn. */
    public synchronized Result turn(String token, Task... tasks) {
        if (isClosed) return Result.ofAClosedPhone();
        Object[] packed = new Object[tasks.length];
        for (int i = 0; i < packed.length; i++) packed[i] = tasks[i].packed();
        return ended(turn(handle, bytes(token), packed));
    }

    /** {@code precision} may be null. */
    public Result fetchRelease(String token, String precision) {
        return fetchReleaseOf(token, null, precision);
    }

    public synchronized Result fetchReleaseOf(String token, String model, String precision) {
        if (isClosed) return Result.ofAClosedPhone();
        return ended(release(handle, bytes(token), bytes(model), bytes(precision)));
    }

    /** Call it once the app uses that result's files and no earlier ones. {@code model} may be null. */
    public synchronized Result dropReleasesBefore(String model, long filesId) {
        if (isClosed) return Result.ofAClosedPhone();
        return new Result(drop(handle, bytes(model), filesId));
    }

    /** From any thread. The running call, and every later one, ends as CANCELLED. */
    public void cancel() {
        synchronized (cancelling) {
            stop(handle);
        }
    }

    @Override
    public void close() {
        cancel();
        synchronized (this) {
            synchronized (cancelling) {
                free(handle);
                handle = 0;
                isClosed = true;
            }
        }
    }

    private Result ended(byte[][] parts) {
        http.rest();
        return new Result(parts);
    }

    /** The library calls this. */
    private int exchange(long exchange, String[] head, long bodyBytes, boolean redirects, String authorities) {
        return new Exchange(exchange, head, bodyBytes, redirects, authorities).runOn(http);
    }

    /** JNI's own strings are not quite UTF-8. */
    private static byte[] bytes(Object text) {
        return text == null ? null : text.toString().getBytes(UTF_8);
    }

    private static String text(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    private static native long open(byte[][] urls, boolean keepsOrder, byte[] rootKey, byte[] cluster,
            byte[] folder, byte[] appVersion, double maxEpsilon, double maxDelta, double patience, byte[] runtime,
            Object[] holders, byte[] phoneKey, byte[] voucher, boolean areOptional, int leastHolders, int leastPhones);

    private static native String publicKey(byte[] phoneKey);

    private native byte[][] turn(long handle, byte[] token, Object[] tasks);

    private native byte[][] release(long handle, byte[] token, byte[] model, byte[] precision);

    private native byte[][] drop(long handle, byte[] model, long filesId);

    private static native void stop(long handle);

    private static native void free(long handle);
}
