// The servers' answers, as docs/protocol.md defines them. One that is malformed is a hopeless `Setback`.
#pragma once
#include <variant>

#include "messages.h"
#include "retry.h"
#include "seen.h"

namespace layerfold {

/// Where files come from: a CDN, or a path on whichever server answers.
struct FileSource {
    std::string model;  ///< The id of the one that serves them.
    std::string url, suffix;
    std::string sealed_url;  ///< Tried first, and forgotten after one failure.
    uint64_t part_bytes = 0;
    /// A slow CDN is left for the servers. If they do no better, the phone goes back to it for good.
    enum class Detour { untried, taken, over } detour = Detour::untried;
    size_t detour_failures = 0;
    std::vector<std::string> named{};  ///< An invitation's `servers`, as they came. They are asked first.

    /// The servers themselves.
    FileSource own() const;
    FileSource unsealed() const;
    bool is_cdn() const { return url != own().url; }
    bool splits(uint64_t size_bytes) const { return 1024 <= part_bytes && part_bytes < size_bytes; }
};

struct Invited : Invitation {
    std::string text, ticket, terms;
    uint64_t round;
    VersionRef base;
    double deadline_s, next_check_in_s = 0;
    double overdue_s = 10;  ///< A comparison's time in a round that invites past its deadline.
    FileSource source;
    struct Budget {
        double epsilon, delta;
    };
    std::optional<Budget> budget;
    using Budgets = std::map<std::string, Budget>;  ///< By the model's name.
    Budgets counted_in;
    std::vector<std::string> homes;
    std::optional<FileRef> kit;
    std::string kit_signature;

    explicit Invited(const std::string& text);
    /// The `counted_in` of an invitation or of a token's claims. For use inside `read_json`.
    static Budgets counted_in_of(const Json&);
};

struct ComeBack {
    std::string reason;
    double after_s, before_s;
    std::vector<std::string> homes{};
};

struct Release {
    uint64_t number;
    VersionRef target;
    std::string signature, int8_signature;
    FileSource source;
    std::optional<FileRef> runnable{};
    std::string runnable_signature{};  ///< Servers up to 0.6.0 give none.

    const char* precision() const { return int8_signature.empty() ? "average" : "int8"; }
};

/// Whose update it is.
struct Seat {
    uint64_t round;
    std::string maker, phone, scope;
};

struct Receipt {
    Seat seat;
    std::string text, digest, statement, signature;
};

struct SignedKeyring {
    std::string text, signature;
};

struct Info {
    uint64_t protocol;
    SignedKeyring keyring;
};

std::variant<ComeBack, Invited> check_in_answer(const std::string& text);
VersionRef version_in(const std::string& text);
Release release_in(const std::string& text);
Receipt receipt_in(const std::string& text);
Info info_in(const std::string& text);

std::optional<Problem> problem_in(const std::string& text);
std::optional<Seat> seat_of(const std::string& ticket);
/// Of up to 18 digits.
std::optional<uint64_t> number_in(std::string_view text);
/// Whether it can stand in a request's head as one word.
bool is_word(std::string_view text);

}  // namespace layerfold
