package control

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/base/access"
)

// Maker says where a token comes from, so that removing someone can remove what they made to get back in.
type Maker struct {
	// ID is that of the token that made it. When that one ends, its own maker takes its place.
	ID string `json:"id,omitempty"`
	// Person and Account are those of the session that made it, or any of its makers.
	Person  string `json:"person,omitempty"`
	Account string `json:"account,omitempty"`
}

func (t Token) asMaker() Maker {
	return Maker{t.ID, cmp.Or(t.Person, t.Maker.Person), cmp.Or(t.Account, t.Maker.Account)}
}

// comesFrom reports whether a token is, or was made by, any session of one session's person.
func (t Token) comesFrom(session Token) bool {
	from := t.asMaker()
	return session.samePerson(Token{Person: from.Person, Account: from.Account})
}

// MadeBy returns the ids of those among a tenant's tokens that one has made, itself or through others.
// For a session they are all that its person has made, and the person's other sessions.
func MadeBy(maker Token, tokens []Token) (ids []string) {
	made := map[string][]string{}
	for _, t := range tokens {
		if maker.Person != "" && t.ID != maker.ID && t.comesFrom(maker) {
			t.Maker.ID = maker.ID
		}
		made[t.Maker.ID] = append(made[t.Maker.ID], t.ID)
	}
	ids = made[maker.ID]
	for i := 0; i < len(ids); i++ {
		ids = append(ids, made[ids[i]]...)
	}
	return ids
}

// passOnMade gives what some ended tokens made to their own makers, by id.
func (m *Machine) passOnMade(tenant string, makerOfEnded map[string]string) {
	for hash := range m.tokensBy[tenant] {
		t := m.Tokens[hash]
		for next, ended := makerOfEnded[t.Maker.ID]; ended && t.Maker.ID != ""; next, ended = makerOfEnded[next] {
			t.Maker.ID = next
			m.Tokens[hash] = t
		}
	}
}

// endOfGift returns when some rights that a token gives must end, or zero. A person's rights last as long as their groups do.
func (m *Machine) endOfGift(giver Token, given access.Rights) End {
	if giver.Person == "" {
		return giver.End
	}
	var lasting []access.Rights
	for _, name := range giver.Groups {
		lasting = append(lasting, m.Groups[giver.Tenant][name].lasting())
	}
	if given.WithinSum(lasting) {
		return End{}
	}
	// A session runs out no later than the groups whose full rights it got, so its last instant shows which those are.
	return m.endOfGroups(giver, moment{giver.Created, giver.RunsOut - 1})
}

// endOfGroups returns the first end of a session's groups that had not come at some moment.
func (m *Machine) endOfGroups(session Token, at moment) (end End) {
	for _, name := range session.Groups {
		end = earlier(end, m.Groups[session.Tenant][name].at(at).End)
	}
	return end
}
