// The calls that a phone makes in a round.
#pragma once
#include "fetching.h"
#include "terms.h"
#include "upload.h"

namespace layerfold {

struct App {
    Urls urls;
    std::string root_key, cluster;
    std::optional<Invited::Budget> required;
    Timeouts timeouts;
    std::optional<Masking> masking{};
    bool keeps_order = false;
};

struct Profile {
    uint32_t budget, reach, device_class;
};

/// A model that the phone has text for.
struct Offer {
    std::string name;
    std::optional<Profile> profile;
};

struct TurnReport {
    std::string outcome, stage, app, model;  ///< With no outcome, there is none.
};

/// What must not go backward when the app starts again.
struct Kept {
    SignedKeyring keyring;
    Seen seen;
    double next_check_in_at = 0;
    TurnReport last_turn;
};

class Phone {
  public:
    using FolderOf = std::function<Folder&(const std::string& model_id)>;

    Phone(const App&, std::string token, World&, FolderOf, Kept&);

    /// With no offer, for the first model. The caller must `require_privacy`.
    std::variant<ComeBack, Invited> check_in(const Profile&, const std::vector<Offer>&);
    void require_privacy(const Invited&) const;
    /// Throws unless the app takes this kind of round, with masks or without.
    void require_masks(const Invited&) const;
    /// A masked round's, fetched and found safe. `is_made` says that the update exists already.
    Terms terms(Invited&, bool is_made = false);
    /// False for a model that a restore has forgotten, along with what it spent.
    bool is_deleted(const std::string& scope);
    Release release(const std::string& name);
    /// Fetches it, and checks its signature.
    Manifest manifest(const VersionRef&, FileSource&, const std::string& precision);
    /// Fetches all that the manifest lists, having deleted every other file but the `spared`.
    void download(const VersionRef&, const Manifest&, FileSource&, Names spared);
    Receipt upload(const Invited&, const Profile&, Update&, const File& body,
                   const std::function<void()>& on_change);
    std::optional<Receipt> receipt(const Update& update) { return find(servers, anchor, update); }

    Aggregators servers;
    Anchor anchor;
    /// The id of the last offered model that invited the phone, even if the invitation failed its checks.
    std::optional<std::string> inviter;
    /// Until it has, an app with a bound asks in which other models the phone was counted.
    bool has_account = false;

  private:
    Json message_for(const Profile&, const std::vector<Offer>&) const;
    void check(Invited&, const std::vector<Offer>&);
    void verify(const VersionRef&, FileSource&);
    std::optional<std::string> new_ticket(const Invited&, const Profile&);

    std::string token_;
    App app_;
    FolderOf folder_of_;
    Kept& kept_;
    std::set<std::tuple<uint64_t, std::string, std::string, std::string>> verified_;
};

/// The manifest, and what it lists.
Names files_of(const VersionRef&, const Manifest&);

}  // namespace layerfold
