#include "notes.h"

#include "crypto.h"

namespace layerfold {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SignedKeyring, text, signature)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TurnReport, outcome, stage, app)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Seen::Marks, version, release)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Seen, marks, ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Kept, keyring, seen, next_check_in_at, last_turn)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Profile, budget, reach, device_class)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Update, ticket, digest, sent_to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ModelNotes, invitation, profile, deadline_at, update,
                                                gives_way, training_files, coming_release_files,
                                                release_files, earlier_release_files)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Notes, cluster, kept, stage, app, models)

std::string Notes::encoded() const {
    std::string text = text_of(*this);
    return blake3_hex(text) + "\n" + text;
}

Notes Notes::decoded(const std::string& text) {
    Notes notes;
    std::string rest = text.substr(text.find('\n') + 1);
    require(text.rfind(blake3_hex(rest), 0) == 0, LF_DAMAGED,
            "the library's notes were damaged, so it starts afresh");
    read_json(rest, "the library's notes", LF_DAMAGED, [&](const Json& json) { json.get_to(notes); });
    return notes;
}

}  // namespace layerfold
