// What this phone has spent in masked rounds, by its own count. Its twin is layerfold/masks/account.py.
#pragma once
#include "terms.h"

namespace layerfold {

struct Account {
    std::string path;
    std::optional<Invited::Budget> most;  ///< Without it, nothing is counted.

    /// Throws LF_NOT_PRIVATE if a turn under these terms would take the phone past `most`. If it `takes_it`,
    /// the turn is saved in the file.
    void require_a_turn(const Terms&, bool takes_it) const;
};

}  // namespace layerfold
