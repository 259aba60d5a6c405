import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A JSON value: a Map, List, String, Number, Boolean or null. A missing field reads as null. */
record Json(Object value) {
    /** A field is missing, or has another type. */
    static final class Malformed extends IllegalArgumentException {
        Malformed(String message) { super(message); }
    }

    /** Throws IllegalArgumentException if the bytes are not JSON. */
    static Json parse(byte[] bytes) {
        try {
            return new Json(new Parser(new String(bytes, StandardCharsets.UTF_8)).value());
        } catch (IndexOutOfBoundsException cut) {
            throw new IllegalArgumentException("the JSON is cut short", cut);
        }
    }

    /** An answer that is not JSON comes from something in between, such as a proxy, and is worth a retry. */
    static Json answer(byte[] body) throws IOException {
        try {
            return parse(body);
        } catch (IllegalArgumentException notJson) {
            throw new IOException("an answer that is not JSON", notJson);
        }
    }

    Json get(String field) { return new Json(value instanceof Map<?, ?> map ? map.get(field) : null); }
    List<Json> items() { return ((List<?>) as(List.class)).stream().map(Json::new).toList(); }
    String text() { return as(String.class); }
    long whole() { return as(Number.class).longValue(); }
    int integer() { return Math.toIntExact(whole()); }
    double number() { return as(Number.class).doubleValue(); }
    boolean isNull() { return value == null; }
    byte[] bytes() { return toString().getBytes(StandardCharsets.UTF_8); }

    private <T> T as(Class<T> type) {
        if (!type.isInstance(value)) throw new Malformed("expected a " + type.getSimpleName() + ", and got " + this);
        return type.cast(value);
    }

    @Override
    public String toString() {
        if (value instanceof Map<?, ?> map) {
            return map.entrySet().stream().map(entry -> new Json(entry.getKey()) + ":" + new Json(entry.getValue()))
                    .collect(Collectors.joining(",", "{", "}"));
        }
        if (value instanceof List<?>) return items().stream().map(Json::toString).collect(Collectors.joining(",", "[", "]"));
        if (!(value instanceof String text)) return String.valueOf(value);
        return text.chars().mapToObj(c -> c < ' ' || c > '~' || c == '"' || c == '\\' ? "\\u%04x".formatted(c) : "" + (char) c)
                .collect(Collectors.joining("", "\"", "\""));
    }

    private static final class Parser {
        private final String text;
        private int at;

        Parser(String text) { this.text = text; }

        Object value() {
            if (take("null")) return null;
            if (take("true")) return true;
            if (take("false")) return false;
            if (take("\"")) return restOfString();
            if (take("[")) {
                List<Object> list = new ArrayList<>();
                while (!take("]")) {
                    if (!list.isEmpty()) expect(",");
                    list.add(value());
                }
                return list;
            }
            if (take("{")) {
                Map<String, Object> map = new LinkedHashMap<>();
                while (!take("}")) {
                    if (!map.isEmpty()) expect(",");
                    expect("\"");
                    String field = restOfString();
                    expect(":");
                    map.put(field, value());
                }
                return map;
            }
            int start = at;
            while (at < text.length() && "+-.0123456789eE".indexOf(text.charAt(at)) >= 0) at++;
            return new BigDecimal(text.substring(start, at));
        }

        private String restOfString() {
            StringBuilder result = new StringBuilder();
            for (char c; (c = text.charAt(at++)) != '"'; result.append(c)) {
                if (c != '\\') continue;
                c = text.charAt(at++);
                c = c == 'u' ? (char) Integer.parseInt(text.substring(at, at += 4), 16)
                        : "\"\\/\b\f\n\r\t".charAt("\"\\/bfnrt".indexOf(c));
            }
            return result.toString();
        }

        private boolean take(String token) {
            while (at < text.length() && text.charAt(at) <= ' ') at++;
            if (!text.startsWith(token, at)) return false;
            at += token.length();
            return true;
        }

        private void expect(String token) {
            if (!take(token)) throw new IllegalArgumentException("expected " + token + " at character " + at);
        }
    }
}
