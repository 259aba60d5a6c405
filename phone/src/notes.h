// What a phone remembers between calls, in one file that is replaced whole.
#pragma once
#include "protocol/phone.h"

namespace layerfold {

struct Notes {
    std::string cluster;
    Kept kept;
    std::string stage, app;  ///< Of a running turn, so a later call that finds a stage knows of a kill.
    std::string invitation;  ///< Of a turn that is not over. Its signatures have been checked.
    Profile profile{};
    double deadline_at = 0;
    Update
        update;  ///< It gets its digest once the body is on the disk. From then on nothing is trained again.
    Names training_files, release_files, earlier_release_files;

    std::string encoded() const;
    /// Throws LF_DAMAGED.
    static Notes decoded(const std::string& text);
};

}  // namespace layerfold
