// Text in UTF-8, by PCRE2 and utf8proc.
#pragma once
#include <memory>
#include <optional>
#include <string>
#include <string_view>

struct pcre2_real_code_8;
struct pcre2_real_match_data_8;

namespace layerfold {

/// With U+FFFD for each byte that is no part of a character.
std::string as_utf8(std::string_view bytes);
/// How many of the bytes are whole characters, before any that are not.
size_t whole_bytes(std::string_view bytes);
std::string utf8_of(int32_t character);
/// In NFC, or with `is_compatible` in NFKC.
std::string composed(std::string_view text, bool is_compatible);

/// A regular expression, for one thread at a time.
class Pattern {
  public:
    struct Span {
        size_t start, end;
    };

    explicit Pattern(const std::string& expression);
    /// The first match that is not empty. `text` must be UTF-8, and `from` the start of a character.
    std::optional<Span> find(std::string_view text, size_t from = 0) const;

  private:
    std::shared_ptr<pcre2_real_code_8> code_;
    std::shared_ptr<pcre2_real_match_data_8> match_;
};

}  // namespace layerfold
