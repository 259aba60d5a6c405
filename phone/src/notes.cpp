#include "notes.h"

#include "hashed_file.h"

namespace layerfold {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SignedKeyring, text, signature)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TurnReport, outcome, stage, app)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Seen::Marks, version, release)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Seen, marks, ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Kept, keyring, seen, next_check_in_at, last_turn)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Profile, budget, reach, device_class)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Update, ticket, digest, sent_to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ModelNotes, invitation, profile, deadline_at, update,
                                                gives_way, broken_readings, training_files,
                                                coming_release_files, release_files, earlier_release_files)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Notes, cluster, kept, stage, app, models)

void Notes::save(const std::string& path) const { write_hashed(path, *this); }

Notes Notes::read(const std::string& path) {
    Notes notes;
    read_hashed(path, "the library's notes", LF_DAMAGED, [&](const Json& json) { json.get_to(notes); });
    return notes;
}

}  // namespace layerfold
