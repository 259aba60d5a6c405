// What this phone has spent over all models, by its own count. Its twin is layerfold/masks/account.py.
#pragma once
#include "terms.h"

namespace layerfold {

/// Of bodies alike in this, only one opens on each layer. Any others can all be opened.
std::string body_key(const Invited&, const Terms&);

struct Account {
    using IsDeleted = std::function<bool(const std::string& scope)>;

    std::string path;
    std::optional<Invited::Budget> most;  ///< Without it, nothing is counted.
    std::string cluster{};
    std::string token{};  ///< The maker's server may list in it the models that have counted the phone.

    /// Throws LF_NOT_PRIVATE if this turn would take the phone past `most`. If it `takes_it`, the turn is
    /// saved in the file. A round without masks has no `terms`, and costs its model's whole budget.
    void require_a_turn(const Invited&, const std::optional<Terms>& terms, bool takes_it) const;
    bool exists() const;
    /// A model that counted the phone, and of which it has no record, costs its whole budget. The token and the
    /// invitation name such models. Throws LF_NOT_PRIVATE if the token's list cannot be read.
    /// The invitation's model takes over the account of each namesake whose scope `is_deleted`.
    void recall(const Invited&, const IsDeleted& is_deleted) const;
};

}  // namespace layerfold
