package layerfold;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The calls of include/layerfold/keyboard.h, which says what each does. */
public final class Keyboard implements Closeable {
    static {
        System.loadLibrary("layerfold");
    }

    public static final class Suggestion {
        /** It is to take the place of the last {@code replaces} chars of the text, which are the begun word. */
        public final String word;
        public final int replaces;
        public final double chance;

        private Suggestion(String word, int replaces, double chance) {
            this.word = word;
            this.replaces = replaces;
            this.chance = chance;
        }
    }

    /** The library reads no more of a text's end. */
    private static final int MOST_CHARS = 2048;

    private long handle;

    public Keyboard(File model) throws IOException {
        this(model, new Phone.Config().runtime);
    }

    /** {@code runtime} is ONNX Runtime's library, by its name or its path. */
    public Keyboard(File model, String runtime) throws IOException {
        handle = open(model.getPath().getBytes(UTF_8), runtime.getBytes(UTF_8));
        try {
            suggest("");
        } catch (IOException failure) {
            close();
            throw failure;
        }
    }

    /** Up to three words, the likeliest first. A keyboard that is closed gives none. */
    public synchronized List<Suggestion> suggest(CharSequence typed) throws IOException {
        List<Suggestion> found = new ArrayList<>();
        if (handle == 0) return found;
        int length = typed.length();
        byte[] text = typed.subSequence(Math.max(0, length - MOST_CHARS), length).toString().getBytes(UTF_8);
        double[] chances = new double[3];
        byte[][] parts = suggest(handle, text, chances);
        if (parts[0].length > 0) throw new IOException(new String(parts[0], UTF_8));
        int replaces = new String(parts[1], UTF_8).length();
        for (int i = 2; i < parts.length; i++) {
            found.add(new Suggestion(new String(parts[i], UTF_8), replaces, chances[i - 2]));
        }
        return found;
    }

    @Override
    public synchronized void close() {
        free(handle);
        handle = 0;
    }

    private static native long open(byte[] path, byte[] runtime);

    /** Gives the failure if there is one, the begun word, and then each word. */
    private static native byte[][] suggest(long handle, byte[] typed, double[] chances);

    private static native void free(long handle);
}
