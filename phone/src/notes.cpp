#include "notes.h"

#include "hashed_file.h"

namespace layerfold {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SignedKeyring, text, signature)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TurnReport, outcome, stage, app, model)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Seen::Marks, version, release)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Seen, marks, ids, left_under, homes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Kept, keyring, seen, next_check_in_at, last_turn)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Profile, budget, reach, device_class)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Update, ticket, digest, sent_to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Costs::Layer, flops, back_flops, input_bytes, all_bytes,
                                                delta_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Costs, steps, reserved_bytes, forward_flops,
                                                head_flops, layers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ModelNotes, invitation, profile, deadline_at, update,
                                                gives_way, broken_readings, has_compared, training_files,
                                                coming_release_files, release_files, earlier_release_files,
                                                costs, costs_at)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Notes, cluster, kept, stage, app, models, due_at,
                                                checked_in_at, stage_model)

void Notes::follow_the_date(double unix_s) {
    constexpr double LONGEST_WAIT_S = 8 * 86'400;  // Longer than any server asks for.
    double back_s = std::max(0.0, checked_in_at - unix_s);
    checked_in_at -= back_s;
    for (auto& [name, at] : due_at) at = std::min(at - back_s, unix_s + LONGEST_WAIT_S);
    for (auto& [name, own] : models) own.deadline_at -= back_s;
}

void Notes::save(const std::string& path) {
    Json json = *this;
    std::string text = text_of(json);
    if (std::exchange(on_disk, "") != text) write_hashed(path, json);
    on_disk = text;
}

Notes Notes::read(const std::string& path) {
    Notes notes;
    read_replaceable(path, [&] {
        read_hashed(path, "the library's notes", LF_DAMAGED,
                    [&](const Json& json) { json.get_to(notes), notes.on_disk = text_of(json); });
    });
    if (notes.due_at.empty())  // Release 0.5.0 kept one time for all.
        for (const auto& [name, own] : notes.models) notes.due_at[name] = notes.kept.next_check_in_at;
    return notes;
}

}  // namespace layerfold
