#include "tokenizer.h"

#include <sentencepiece_processor.h>

#include <array>

#include "json.h"

namespace layerfold {
namespace {

constexpr size_t MOST_SPLITS = 16, MOST_START_TOKENS = 64;

/// A byte-level vocabulary writes each byte as a visible character.
struct Alphabet {
    std::array<std::string, 256> characters;
    std::map<std::string, char, std::less<>> bytes;

    Alphabet() {
        for (int byte = 0, spare = 256; byte < 256; byte++) {
            bool is_visible = (byte > ' ' && byte < 0x7F) || (byte > 0xA0 && byte != 0xAD);
            bytes[characters[byte] = utf8_of(is_visible ? byte : spare++)] = char(byte);
        }
    }
};

const Alphabet& alphabet() {
    static const Alphabet made;
    return made;
}

std::string replaced(std::string_view text, std::string_view old, std::string_view with) {
    std::string result;
    for (size_t at; (at = text.find(old)) != text.npos; text.remove_prefix(at + old.size()))
        result.append(text.substr(0, at)).append(with);
    return result.append(text);
}

/// Adds the longest added token at each first place that has one. `between` gets the text around them, and
/// whether that is the text's start.
void find_added(std::string_view text, const Tokenizer::Added& added, Tokens& tokens,
                const std::function<void(std::string_view, bool is_first)>& between) {
    size_t done = 0;
    for (size_t at = 0; at < text.size() && !added.empty();) {
        auto longest = added.end();
        for (size_t size = 1; at + size <= text.size(); size++) {
            auto next = added.lower_bound(text.substr(at, size));
            if (next == added.end() || next->first.compare(0, size, text.substr(at, size))) break;
            if (next->first.size() == size) longest = next;
        }
        if (longest == added.end()) {
            at++;
            continue;
        }
        if (at > done) between(text.substr(done, at - done), !done);
        tokens.push_back(longest->second);
        done = at += longest->first.size();
    }
    if (done < text.size()) between(text.substr(done), !done);
}

}  // namespace

Tokenizer::Tokenizer(const std::string& rules, const std::string& pieces)
    : pieces_(std::make_shared<sentencepiece::SentencePieceProcessor>()) {
    require(pieces_->LoadFromSerializedProto(pieces).ok(), LF_UNUSABLE, "the tokenizer's pieces cannot be read");
    read_json(rules, "the tokenizer", LF_UNUSABLE, [&](const Json& json) {
        expect(json.at("format") == 1, "its format is not 1, so the app may need an update");
        bytes_.resize(whole(json.at("size"), 1, pieces_->GetPieceSize()));
        form_ = json.at("form");
        space_ = json.at("space");
        expect(!space_.empty(), "it has no space");
        const Json& prefix = json.at("prefix");
        prefix_ = prefix == "always" ? Prefix::always : prefix == "never" ? Prefix::never : Prefix::if_missing;
        is_byte_level_ = json.at("is_byte_level");
        takes_whole_words_ = json.at("takes_whole_words");
        unknown_ = pieces_->unk_id();
        // Release 0.7.0 wrote none of the optional fields, and found added tokens by the first pattern.
        const Json::array_t& splits = list(json.at("splits"), MOST_SPLITS);
        for (size_t i = !json.at("added").empty(); i < splits.size(); i++)
            splits_.emplace_back(splits[i].get<std::string>());
        is_space_normalised_ = json.value("is_space_normalised", true);
        std::string parts = json.value("part_prefix", prefix_ == Prefix::if_missing ? "first" : "never");
        prefixes_first_part_ = parts != "never", prefixes_later_parts_ = parts == "always";
        for (const Json& each : list(json.at("start"), MOST_START_TOKENS))
            start.push_back(whole(each, 0, size() - 1));
        if (!json.at("end").is_null()) end = whole(json.at("end"), 0, size() - 1);
        for (size_t token = 0; token < size(); token++) bytes_[token] = decoded(token);
        auto add = [&](Added& added, const Json& given) {
            for (const auto& [text, token] : given.items())
                bytes_[added[text] = whole(token, 0, size() - 1)] = replaced(text, space_, " ");
        };
        add(raw_added_, optional(json, "raw_added"));
        add(normal_added_, json.at(json.contains("normal_added") ? "normal_added" : "added"));
    });
}

std::string Tokenizer::decoded(int32_t token) const {
    std::string_view piece = pieces_->IdToPiece(token);
    if (pieces_->IsControl(token) || pieces_->IsUnknown(token)) return "";
    if (pieces_->IsByte(token)) return {char(std::stoi(std::string(piece.substr(1)), nullptr, 16))};  // <0x0A>
    if (!is_byte_level_) return replaced(piece, space_, " ");
    std::string bytes;
    for (size_t size; !piece.empty(); piece.remove_prefix(size)) {
        auto found = alphabet().bytes.find(piece.substr(0, size = piece[0] & 0x80 ? 2 : 1));
        if (found == alphabet().bytes.end()) return "";
        bytes += found->second;
    }
    return bytes;
}

std::string Tokenizer::normalised(std::string_view text) const {
    return form_.empty() ? as_utf8(text) : composed(as_utf8(text), form_ == "NFKC");
}

Tokens Tokenizer::encode(std::string_view given, bool is_start, const Cancellation& cancellation) const {
    Tokens tokens;
    find_added(as_utf8(given), raw_added_, tokens, [&](std::string_view stretch, bool is_first_stretch) {
        cancellation.check();
        std::string text = normalised(stretch);
        if (prefix_ == Prefix::always && (is_start || !is_first_stretch)) text.insert(0, space_);
        if (is_space_normalised_) text = replaced(text, " ", space_);
        find_added(text, normal_added_, tokens, [&](std::string_view between, bool is_first) {
            std::string part = replaced(between, " ", space_);
            bool is_prefixed = is_first && is_first_stretch ? is_start && prefixes_first_part_ : prefixes_later_parts_;
            if (is_prefixed && part.rfind(space_, 0) != 0) part.insert(0, space_);
            split(part, 0, tokens, cancellation);
        });
    });
    return tokens;
}

/// Each pattern cuts the parts that the one before has left, at both ends of every match.
void Tokenizer::split(std::string_view text, size_t level, Tokens& tokens, const Cancellation& cancellation) const {
    if (text.empty()) return;
    if (level == splits_.size()) return add_word(text, tokens);
    size_t done = 0;
    while (auto match = splits_[level].find(text, done)) {
        cancellation.check();
        require(match->start >= done && match->end > match->start, LF_UNUSABLE, "a pattern goes backward");
        split(text.substr(done, match->start - done), level + 1, tokens, cancellation);
        split(text.substr(match->start, match->end - match->start), level + 1, tokens, cancellation);
        done = match->end;
    }
    split(text.substr(done), level + 1, tokens, cancellation);
}

void Tokenizer::add_word(std::string_view word, Tokens& tokens) const {
    std::string spelled;
    if (is_byte_level_)
        for (uint8_t byte : word) spelled += alphabet().characters[byte];
    else
        spelled = word;
    if (int token = takes_whole_words_ ? pieces_->PieceToId(spelled) : unknown_;
        size_t(token) < size() && !bytes_[token].empty())
        return tokens.push_back(token);
    std::vector<int> found;
    require(pieces_->Encode(spelled, &found).ok(), LF_BAD_ARGUMENT, "the tokenizer cannot read the text");
    for (int token : found)
        if (size_t(token) < size()) tokens.push_back(token);  // A vocabulary with no unknown token drops it.
}

}  // namespace layerfold
