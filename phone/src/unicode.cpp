#include "unicode.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>
#include <utf8proc.h>

#include <cstdlib>

#include "failure.h"

namespace layerfold {
namespace {

const uint8_t* bytes_of(std::string_view text) {
    return reinterpret_cast<const uint8_t*>(text.empty() ? "" : text.data());
}

}  // namespace

size_t whole_bytes(std::string_view bytes) {
    size_t done = 0;
    for (int32_t character; done < bytes.size();) {
        auto count = utf8proc_iterate(bytes_of(bytes) + done, bytes.size() - done, &character);
        if (count < 0) break;
        done += count;
    }
    return done;
}

std::string as_utf8(std::string_view bytes) {
    std::string text;
    while (true) {
        size_t count = whole_bytes(bytes);
        text += bytes.substr(0, count);
        if (count == bytes.size()) return text;
        text += utf8_of(0xFFFD);
        bytes.remove_prefix(count + 1);
    }
}

std::string utf8_of(int32_t character) {
    uint8_t bytes[4];
    return {bytes, bytes + utf8proc_encode_char(character, bytes)};
}

std::string composed(std::string_view text, bool is_compatible) {
    uint8_t* made = nullptr;
    auto options = utf8proc_option_t(UTF8PROC_STABLE | UTF8PROC_COMPOSE | (is_compatible ? UTF8PROC_COMPAT : 0));
    auto size = utf8proc_map(bytes_of(text), text.size(), &made, options);
    std::unique_ptr<uint8_t, decltype(&free)> owned(made, free);
    if (size < 0) throw std::bad_alloc();
    return {made, made + size};
}

Pattern::Pattern(const std::string& expression) {
    int error;
    size_t place;
    code_.reset(pcre2_compile(bytes_of(expression), expression.size(),
                              PCRE2_UTF | PCRE2_UCP | PCRE2_NEVER_BACKSLASH_C, &error, &place, nullptr),
                pcre2_code_free);
    require(bool(code_), LF_UNUSABLE, "the tokenizer has a pattern that PCRE2 cannot read");
    match_.reset(pcre2_match_data_create(1, nullptr), pcre2_match_data_free);
    if (!match_) throw std::bad_alloc();
}

std::optional<Pattern::Span> Pattern::find(std::string_view text, size_t from) const {
    int found = pcre2_match(code_.get(), bytes_of(text), text.size(), from, PCRE2_NO_UTF_CHECK | PCRE2_NOTEMPTY,
                            match_.get(), nullptr);
    if (found == PCRE2_ERROR_NOMATCH) return {};
    if (found < 0) throw Failure(LF_BAD_ARGUMENT, "the text is too much for the tokenizer's patterns");
    const size_t* ends = pcre2_get_ovector_pointer(match_.get());
    return Span{ends[0], ends[1]};
}

}  // namespace layerfold
