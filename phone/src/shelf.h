// One model's part of the library's folder.
#pragma once
#include "notes.h"

namespace layerfold {

void make_folder(const std::string& path);

struct Shelf {
    /// `name` is empty if the app names no model.
    Shelf(const std::string& library_folder, const std::string& name, Notes&, const Cancellation&);

    bool has_turn() const { return !notes.invitation.empty(); }
    std::string body_path() const { return path + "/body"; }
    Names kept_files() const;
    /// Deletes what a call has left that no later one needs.
    void tidy();
    /// Deletes the version to train and the kit, unless a turn has yet to train. Whether there were any.
    bool give_up_training_files();

    /// `key` is its name in the notes and on the disk. The first model keeps the one that the app used first.
    const std::string name, key, path;
    Folder folder;
    ModelNotes& notes;
};

}  // namespace layerfold
