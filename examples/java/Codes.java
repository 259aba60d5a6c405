import java.nio.ByteBuffer;

/** The packed codes of docs/protocol.md: 6 bits a value down, and 4 up. */
final class Codes {
    static final int INT4_VALUES = 32, INT4_BYTES = 18, INT6_VALUES = 64, INT6_BYTES = 52;

    static int int4Groups(int count) { return (count + INT4_VALUES - 1) / INT4_VALUES; }

    static float bfloat16(byte[] bytes, int at) {
        return Float.intBitsToFloat((bytes[at] & 0xFF) << 16 | bytes[at + 1] << 24);
    }

    /** Fills `weights` from the groups that begin at `at`. */
    static void decodeInt6(byte[] file, int at, float[] weights) {
        int start = 0;
        for (; start + INT6_VALUES <= weights.length; start += INT6_VALUES, at += INT6_BYTES) {
            decodeGroup(file, at, weights, start);
        }
        if (start == weights.length) return;
        float[] last = new float[INT6_VALUES];
        decodeGroup(file, at, last, 0);
        System.arraycopy(last, 0, weights, start, weights.length - start);
    }

    private static void decodeGroup(byte[] file, int at, float[] weights, int start) {
        float step = bfloat16(file, at), least = bfloat16(file, at + 2);
        for (int j = 0; j < 16; j++) {
            int a = file[at + 4 + j] & 0xFF, b = file[at + 20 + j] & 0xFF, c = file[at + 36 + j] & 0xFF;
            weights[start + j] = least + (a & 63) * step;
            weights[start + 16 + j] = least + (b & 63) * step;
            weights[start + 32 + j] = least + (c & 63) * step;
            weights[start + 48 + j] = least + (a >> 6 | b >> 6 << 2 | c >> 6 << 4) * step;
        }
    }

    /** Brings every column to one size, packs the result, and then writes the columns' sizes. */
    static void encodeFactored(float[] delta, int columns, ByteBuffer out) {
        double[] squares = new double[columns];
        for (int row = 0; row < delta.length; row += columns) {
            for (int j = 0; j < columns; j++) squares[j] += (double) delta[row + j] * delta[row + j];
        }
        short[] factors = new short[columns];
        float[] divisors = new float[columns], even = new float[delta.length];
        for (int j = 0; j < columns; j++) {
            float size = (float) Math.sqrt(squares[j] / (delta.length / columns));
            if (!(size < 0x1p110f)) throw new IllegalArgumentException("a delta is NaN, infinite or nearly so");
            factors[j] = (short) (Float.floatToRawIntBits(size) + 0x8000 >> 16);
            divisors[j] = factors[j] == 0 ? 1 : Float.intBitsToFloat(factors[j] << 16);
        }
        for (int row = 0; row < delta.length; row += columns) {
            for (int j = 0; j < columns; j++) even[row + j] = delta[row + j] / divisors[j];
        }
        encodeInt4(even, out);
        for (short factor : factors) out.putShort(factor);
    }

    /** `out` must be little-endian. */
    static void encodeInt4(float[] delta, ByteBuffer out) {
        float[] group = new float[INT4_VALUES];
        byte[] codes = new byte[16];
        for (int start = 0; start < delta.length; start += INT4_VALUES) {
            int count = Math.min(INT4_VALUES, delta.length - start);
            if (count < INT4_VALUES) group = new float[INT4_VALUES];
            System.arraycopy(delta, start, group, 0, count);
            float above = 0, below = 0;
            for (float value : group) {
                above = Math.max(above, value);
                below = Math.max(below, -value);
            }
            float size = Math.max(Math.max(above, below) / 8, Math.min(above, below) / 7.5f);
            if (!Float.isFinite(size)) throw new IllegalArgumentException("a delta is NaN or infinite");
            // Rounded up to bfloat16. The sign turns the longer side to the level -8.
            int scaleBits = Float.floatToRawIntBits(size) + 0xFFFF >> 16 | (above > below ? 0x8000 : 0);
            float scale = size == 0 ? 1 : Float.intBitsToFloat(scaleBits << 16);
            for (int j = 0; j < 16; j++) codes[j] = (byte) (code(group[j] / scale) | code(group[j + 16] / scale) << 4);
            out.putShort((short) scaleBits).put(codes);
        }
    }

    private static int code(float level) { return Math.min(15, (int) (level + 8.5f)); }
}
