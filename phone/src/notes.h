// What a phone remembers between calls, in one file that is replaced whole.
#pragma once
#include "costs.h"
#include "protocol/phone.h"

namespace layerfold {

struct ModelNotes {
    std::string invitation;  ///< Of a turn that is not over. Its signatures have been checked.
    Profile profile{};
    double deadline_at = 0;
    /// It gets its digest once the body is on the disk. From then on nothing is trained again.
    Update update;
    /// Its last turn got no receipt, so the other models go first.
    bool gives_way = false;
    /// How often this private turn has begun to read text, and was not cancelled.
    int broken_readings = 0;
    /// A comparison may be what ended the call, so each turn begins only one.
    bool has_compared = false;
    Costs costs;  ///< By the last invitation, if the app has told of its device.
    double costs_at = 0;
    Names training_files, coming_release_files, release_files, earlier_release_files;
};

struct Notes {
    std::string cluster;
    Kept kept;
    std::string stage, app;  ///< Of a running turn, so a later call that finds a stage knows of a kill.
    std::string stage_model;  ///< None until a model has invited it.
    std::map<std::string, ModelNotes> models;  ///< By the name that the app gave, which may be none.
    /// When each of `models` is due to be offered. A wait that was told for some says nothing of the others.
    std::map<std::string, double> due_at;
    double checked_in_at = 0;
    std::string on_disk;  ///< Notes that have not changed are not written again, so they need no room.

    /// Moves the saved times back if the date has gone back.
    void follow_the_date(double unix_s);
    void save(const std::string& path);
    /// Throws LF_DAMAGED.
    static Notes read(const std::string& path);
};

}  // namespace layerfold
