// One call of lf_turn or lf_fetch_release: the order of its work, and what is saved before each step.
#pragma once
#include "protocol/account.h"
#include "shelf.h"
#include "training.h"

namespace layerfold {

class Visit {
  public:
    struct Released {
        uint64_t number, version, files_id;
        std::vector<std::pair<std::string, std::string>> paths;
    };

    /// It locks the folder. Without `app_version`, no report is sent.
    Visit(const App&, const std::string& folder, std::optional<std::string> app_version,
          const std::string& token, World&, const Cancellation&);

    /// By their models' names.
    using Tasks = std::map<std::string, const lf_task*>;

    Receipt turn(const Tasks&, const OrtApiBase*);
    /// These three are for after `turn`, however it ended.
    double next_turn_s() const;
    std::string model() const { return chosen_ ? chosen_->name : ""; }
    /// Why a private or masked turn left out text or scores, or sent zeros. No server learns of it.
    const std::string& hidden_failure() const { return hidden_failure_; }
    Released release(const std::string& model, const std::string& precision);
    void drop_releases_before(const std::string& model, uint64_t files_id);

  private:
    using Profiles = std::map<std::string, Profile>;

    Notes loaded(const std::string& cluster);
    bool is_anothers_folder() const { return was_anothers_folder_ && notes_.kept.keyring.text.empty(); }
    void save();
    void save_if_possible();
    bool give_up_training_files();
    void end_dead_turns();
    void give_up_coming_releases();
    bool lacks_room(const Shelf&, const Manifest& release);
    [[noreturn]] void fail_for_room(const ModelNotes&);
    double due_at(const Shelf&) const;
    bool is_due(const Tasks&);
    void note_the_wait(const Profiles& offered);
    std::string model_in_turn() const;
    void note_stage(const char* stage);
    void enter(const char* stage);
    Shelf& shelf(const std::string& name);
    Shelf& shelf_of(const std::string& model_id);
    Profile profile_of(const std::string& name, const lf_task&);
    Tasks within_means(const Tasks&);
    Tasks next_in_line(const Tasks&);
    void end_giving_way();
    Shelf* unfinished(const Tasks&);
    void begin_or_resume(const Tasks&);
    void check_in(const Tasks&);
    void make_update(Invited&, lf_task, const OrtApiBase*);
    void begin_reading(const Invited&, const std::optional<Terms>&);
    void in_spare_time(const Invited&, const std::function<void(const Cancellation&)>& work);
    Manifest download_compared(Invited&, const VersionRef&, const Names& spared);
    TrainingHooks comparison(Invited&);
    Receipt upload(Invited&);
    std::shared_ptr<File> saved_body();
    Released fetch_release(Shelf&, Release&, const std::string& precision);
    void end(lf_status, const std::string& reason) noexcept;

    World& world_;
    const Cancellation& cancellation_;
    const std::optional<Masking>& masking_;
    Account account_;
    std::optional<std::string> app_version_;
    std::string folder_, notes_path_;
    std::shared_ptr<File> lock_;
    bool was_anothers_folder_ = false;  ///< Another cluster's, which it stays until this one has proved its id.
    Notes notes_;
    std::map<std::string, Shelf> shelves_;  ///< Of the models that this call names.
    Names passed_over_;  ///< Those too costly for this call, which stay due.
    Shelf* chosen_ = nullptr;
    Phone phone_;
    bool has_failed_ = false;
    bool has_read_for_masks_ = false;  ///< From then on, a kit can make the runtime fail on certain words.
    std::string hidden_failure_;
    double began_reading_s_ = 0, left_to_read_s_ = 0;
};

}  // namespace layerfold
