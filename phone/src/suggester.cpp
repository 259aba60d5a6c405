#include "suggester.h"

#include <algorithm>
#include <numeric>
#include <set>

namespace layerfold {
namespace {

/// A pass reads every weight once, so a few more tokens in it cost little.
constexpr size_t TOKENS_A_PASS = 3, MOST_PASSES = 8, MOST_BRANCHES = 12;
/// No context is so long. Only this much of the text's end is read.
constexpr size_t MOST_TYPED_BYTES = 2048;

/// In lanes, so that the compiler may use vectors.
float dot(const std::vector<float>& one, const std::vector<float>& other) {
    constexpr size_t LANES = 16;
    float sums[LANES] = {};
    size_t i = 0;
    for (; i + LANES <= one.size(); i += LANES)
        for (size_t lane = 0; lane < LANES; lane++) sums[lane] += one[i + lane] * other[i + lane];
    for (; i < one.size(); i++) sums[0] += one[i] * other[i];
    return std::accumulate(sums, sums + LANES, 0.0f);
}

bool starts_with(std::string_view text, std::string_view start) { return text.substr(0, start.size()) == start; }

std::string_view end_of(std::string_view typed) {
    return typed.substr(typed.size() - std::min(typed.size(), MOST_TYPED_BYTES));
}

}  // namespace

/// Best first. A run of tokens is at least as likely as any word that it leads to, so the search is over once no
/// run that is still open is likelier than the last of the words wanted.
class Suggester::Search {
  public:
    /// Every word's tokens must spell `target` first, of which `lead_bytes` come before the word.
    Search(Suggester& owner, std::string target, size_t lead_bytes, size_t count, size_t most_tokens)
        : owner_(owner),
          tree_(owner.tree_),
          target_(std::move(target)),
          lead_bytes_(lead_bytes),
          count_(count),
          most_tokens_(most_tokens) {}

    /// `usual` is how the tokenizer spells the target. Its tokens are read ahead, and take no pass of their own.
    std::vector<Suggestion> run(Tree::Place start, const Tokens& usual) {
        Tree::Place place = start;
        for (size_t i = 0; i + 1 < usual.size(); i++) {
            read_ahead_.insert({place, usual[i]});
            place = tree_.after(place, usual[i]);
        }
        tree_.read();
        expand({1, start, -1, "", 0}, start);
        for (size_t pass = 0; pass < MOST_PASSES; pass++) {
            std::vector<std::pair<Run, Tree::Place>> taken;
            while (taken.size() < TOKENS_A_PASS) {
                auto next = taken.empty() ? open_.begin() : likeliest_free();
                if (next == open_.end() || next->chance <= bar()) break;
                Run run = std::move(open_.extract(next).value());
                taken.emplace_back(run, tree_.after(run.parent, run.token));
            }
            tree_.read();
            for (const auto& [run, its_place] : taken) expand(run, its_place);
        }
        return best();
    }

  private:
    /// Some tokens after the context, of which the last has not been read.
    struct Run {
        double chance;
        Tree::Place parent;
        int32_t token;
        std::string bytes;
        size_t length;

        bool operator<(const Run& other) const { return chance > other.chance; }
    };

    std::vector<Suggestion> best() const {
        std::vector<Suggestion> all;
        for (const auto& [word, chance] : found_) all.push_back({word, chance});
        std::stable_sort(all.begin(), all.end(), [](auto& one, auto& other) { return one.chance > other.chance; });
        all.resize(std::min(all.size(), count_));
        return all;
    }

    /// Runs that spell only the target's start are the likeliest, and could take every place of every pass. So
    /// after a pass's first run, those go first that have spelled it all.
    std::multiset<Run>::iterator likeliest_free() const {
        auto found = std::find_if(open_.begin(), open_.end(),
                                  [&](const Run& run) { return run.bytes.size() >= target_.size(); });
        return found != open_.end() && found->chance > bar() ? found : open_.begin();
    }

    double bar() const { return found_.size() < count_ ? 0 : best().back().chance; }

    void note(std::string_view word, double chance) {
        if (!word.empty() && lead_bytes_ + word.size() >= target_.size() && chance > 0)
            found_[std::string(word)] += chance;
    }

    void expand(const Run& run, Tree::Place place) {
        const std::vector<float>& chances = tree_.chances(place);
        bool is_free = run.bytes.size() >= target_.size();
        if (is_free && whole_bytes(run.bytes) == run.bytes.size()) {
            std::string_view spelled = std::string_view(run.bytes).substr(lead_bytes_);
            note(spelled.substr(0, owner_.words_.start_of(spelled).word_bytes), run.chance * dot(chances, owner_.ends_));
        }
        if (run.length == most_tokens_) return;
        std::multiset<Run> branches;
        float least = 0;
        auto weigh = [&](int32_t token) {
            if (!(chances[token] > least) || (is_free && owner_.ends_[token])) return;
            Run next{run.chance * chances[token], place, token, run.bytes + bytes_of(token), run.length + 1};
            if (!can_be_a_word(next.bytes)) return;
            branches.insert(std::move(next));
            if (branches.size() <= MOST_BRANCHES) return;
            branches.erase(std::prev(branches.end()));
            least = chances[branches.rbegin()->token];
        };
        if (is_free)
            for (size_t token = 0; token < chances.size(); token++) weigh(token);
        else
            for (int32_t token : fitting(std::string_view(target_).substr(run.bytes.size()))) weigh(token);
        for (const Run& next : branches) follow(next);
    }

    bool can_be_a_word(std::string_view bytes) const {
        auto [word_bytes, may_go_on] = owner_.words_.start_of(bytes.substr(lead_bytes_));
        return may_go_on || word_bytes;
    }

    void follow(const Run& run) {
        std::string_view spelled = std::string_view(run.bytes).substr(lead_bytes_);
        if (auto start = owner_.words_.start_of(spelled); !start.may_go_on)
            note(spelled.substr(0, start.word_bytes), run.chance);
        else if (read_ahead_.count({run.parent, run.token}))
            expand(run, tree_.after(run.parent, run.token));
        else
            open_.insert(run);
    }

    /// The tokens that begin with `rest`, and those that it begins with.
    Tokens fitting(std::string_view rest) const {
        Tokens found;
        auto is_below = [&](int32_t token, std::string_view bytes) { return bytes_of(token) < bytes; };
        for (size_t size = 1; size <= rest.size(); size++) {
            std::string_view start = rest.substr(0, size);
            auto at = std::lower_bound(owner_.sorted_.begin(), owner_.sorted_.end(), start, is_below);
            for (; at != owner_.sorted_.end(); ++at) {
                if (size < rest.size() ? bytes_of(*at) != start : !starts_with(bytes_of(*at), rest)) break;
                found.push_back(*at);
            }
        }
        return found;
    }

    const std::string& bytes_of(int32_t token) const { return owner_.tokenizer().bytes_of(token); }

    const Suggester& owner_;
    Tree& tree_;
    std::string target_;
    size_t lead_bytes_, count_, most_tokens_;
    std::set<std::pair<Tree::Place, int32_t>> read_ahead_;
    std::multiset<Run> open_;
    std::map<std::string, double> found_;
};

Suggester::Suggester(const OrtApiBase* runtime, const std::string& path)
    : model_(runtime, path), tree_(model_), ends_(model_.words, 1) {
    for (int32_t token = 0; size_t(token) < std::min(model_.words, tokenizer().size()); token++) {
        const std::string& bytes = tokenizer().bytes_of(token);
        if (bytes.empty()) continue;
        sorted_.push_back(token);
        auto after_a_letter = words_.start_of("a" + bytes);
        bool is_inside_a_character = uint8_t(bytes[0]) >> 6 == 2;
        ends_[token] = after_a_letter.word_bytes == 1 && !after_a_letter.may_go_on && !is_inside_a_character;
    }
    std::sort(sorted_.begin(), sorted_.end(),
              [&](int32_t one, int32_t other) { return tokenizer().bytes_of(one) < tokenizer().bytes_of(other); });
}

/// Of a long text, from a quarter to a half of the window. The tokens themselves choose where that starts, so it
/// stays in place while the text grows, even if the app gives only the text's end. The cache lasts as long.
Tokens Suggester::context_of(std::string_view before) const {
    Tokens context = tokenizer().start.empty() ? Tokens{*tokenizer().end} : tokenizer().start;
    Tokens tokens = tokenizer().encode(before, true);
    size_t most = model_.window / 2 - context.size(), first = 0;
    if (tokens.size() > most) {
        auto lot = [&](size_t at) { return (uint32_t(tokens[at]) * 0x9E3779B1u + tokens[at + 1]) * 0x85EBCA6Bu; };
        first = tokens.size() - most;
        for (size_t at = first; at < tokens.size() - most / 2; at++)
            if (lot(at) <= lot(first)) first = at;
    }
    context.insert(context.end(), tokens.begin() + first, tokens.end());
    return context;
}

size_t Suggester::begun_bytes(std::string_view typed) const {
    return words_.begun(as_utf8(end_of(typed))).size();
}

std::vector<Suggestion> Suggester::suggest(std::string_view typed, size_t count) {
    std::string text = as_utf8(end_of(typed)), as_typed(words_.begun(text));
    text.resize(text.size() - as_typed.size());
    text = tokenizer().normalised(text);
    std::string begun = tokenizer().normalised(as_typed);
    auto [before, is_spaced] = words_.context(text, !begun.empty());
    std::string lead = is_spaced || (before.empty() && tokenizer().adds_a_space()) ? " " : "";
    std::string target = lead + begun;
    Tokens usual = tokenizer().encode(target, false);
    size_t most_tokens = model_.window / 2;
    if (usual.size() > most_tokens / 2) return {};
    auto found = Search(*this, target, lead.size(), count, most_tokens).run(tree_.go_to(context_of(before)), usual);
    for (Suggestion& each : found) each.word.replace(0, begun.size(), as_typed);
    return found;
}

}  // namespace layerfold
